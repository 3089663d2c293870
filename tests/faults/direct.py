"""Follower reads over a direct connection.

There PyMongo turns every read preference into `primaryPreferred`, which makes a leader read. It
leaves alone a preference that is written into the command.
"""


class AtAnyMember:
    """What the readers use of a collection."""

    def __init__(self, collection):
        self._collection = collection

    def find(self, query, sort=None, batch_size=0, **options):
        fields = {"filter": query} | ({"sort": dict(sort)} if sort else {})
        fields |= {"batchSize": batch_size} if batch_size else {}
        return self._run("find", fields, **options).batch_size(batch_size)

    def aggregate(self, pipeline, **options):
        return self._run("aggregate", {"pipeline": pipeline, "cursor": {}}, **options)

    def _run(self, name, fields, session, **options):
        collection = self._collection
        concern = collection.read_concern.document
        if session and session.operation_time:
            concern["afterClusterTime"] = session.operation_time
        command = {name: collection.name, **fields, **options, "readConcern": concern}
        command["$readPreference"] = collection.read_preference.document
        return collection.database.cursor_command(command, session=session)
