"""A member keeps the first entries of much-read index values. Every kind of write reaches them."""

from pymongo import WriteConcern


def test_the_latest_of_each_user_are_right_after_each_kind_of_write(make_set):
    members = make_set(3)
    posts = members.client.test.get_collection("posts", write_concern=WriteConcern(w=3))
    posts.create_index([("user", 1), ("at", 1)])
    posts.insert_many({"_id": n, "user": n % 4, "at": n, "text": "x" * 500} for n in range(20_000))

    def check():
        # A member begins to keep them at its next write, and the last round reads what it kept.
        for _ in range(3):
            posts.update_one({"_id": -1}, {"$inc": {"n": 1}}, upsert=True)
            every = list(posts.find({"user": {"$exists": True}}, {"text": 0}))
            for member in members.members:
                for user in range(5):
                    times = sorted(post["at"] for post in every if post["user"] == user)
                    for order in 1, -1:
                        found = member.client.test.posts.find({"user": user}).sort("at", order)
                        assert [post["at"] for post in found.limit(5)] == times[::order][:5]

    def move(session):
        posts.update_one({"_id": 19_999}, {"$set": {"user": 4}}, session=session)
        assert posts.find_one({"user": 4}, session=session)["_id"] == 19_999

    check()
    with members.client.start_session() as session:
        session.with_transaction(move)
    check()
    posts.update_many({"user": {"$lt": 3}}, {"$mul": {"at": -1}})
    check()
    posts.delete_many({"_id": {"$gt": 10}})
    check()
    posts.drop()
    posts.create_index([("user", 1), ("at", 1)])
    check()
