# KB2040: a schema file takes some field names for types (open)

**Found by** an independent, model-run check of 0.7.0, which wrote about 230 odd definitions out with `fleet schema` and applied them to an empty set.

**How it showed.** A validator or view with `{"$literal": {"$date": 5}}`, in which `$date` is the name of a field, arrived with a date in its place. `$numberLong` did the same.
A `$jsonSchema` with a property named `$date` gave a file that `fleet apply` refuses.

**Cause.** Extended JSON has no way to escape such a name. `fleet schema` could read its own output back, and refuse a definition that changes.
