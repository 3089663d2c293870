"""A mirror of a collated collection whose _ids keep changing their spelling."""

import signal
import time

from mirror_tools import traffic

ATTEMPTS = 20  # It is a race, which nearly every attempt meets.


def finish_beside_new_spellings(source, mirror):
    c = source.client.shop.create_collection("c", collation={"locale": "en", "strength": 2})

    def respell(chance):
        ids = [chance.choice("kK") + str(number) for number in chance.sample(range(600), 300)]
        c.delete_many({"_id": {"$in": ids}})
        c.insert_many({"_id": each} for each in ids)

    def fall_behind(_):
        mirror.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        mirror.process.send_signal(signal.SIGCONT)
        time.sleep(0.03)

    mirror.start().following()
    with traffic(respell, fall_behind):
        return mirror.try_finish()


def test_a_finish_reports_no_difference_between_equal_copies(make_set, make_mirror):
    for _ in range(ATTEMPTS):
        source, target = make_set(1, name="old"), make_set(1, name="new")
        result = finish_beside_new_spellings(source, make_mirror(source, target))
        assert "differed" not in result.stderr
        source.kill_all()
        target.kill_all()
