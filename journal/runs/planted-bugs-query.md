# Planted bugs: keys and queries

Each was planted alone on 18fafa1, tested and removed. "Property" is `QueryPropertyTest` with its
usual 30 seeds, and gives the first seed that failed.

| Bug | Where | Caught by |
|---|---|---|
| An index is used once committed, before it is locally complete | `store/schema.cc` | Property, seed 3, with the index committed but unfinished; `PlanTest.ReadinessBelongsToTheSnapshot`; `TargetLifeTest.AnIndexIsExactWhateverIsWrittenMeanwhile` |
| Bounds ignore that a field is multikey | `query/candidate.cc` | Property, seed 0 |
| A clustered scan skips array cluster values | `query/candidate.cc` | Property, seed 3; `PlanTest.UsesTheClusteringOfFormat2` |
| A sparse index serves any filter | `query/candidate.cc` | Property, seed 2 |
| Two fields under one array are bounded separately | `query/candidate.cc` | Property, seed 9 |
| A multikey field gives a sort order | `query/candidate.cc` | Property, seed 2 |
| Null bounds are used on a path that names a position | `query/bounds.cc` | Property, seed 0 |
| Null bounds are used on a sparse multikey field | `query/candidate.cc` | **Nothing, at first.** `PlanTest.ASparseIndexMayLackTheKeyThatHoldsANull` was written for it, and catches it |
| A decimal between two doubles gets the lower double's key | `bson/key.cc` | Four of the `KeyTest`s. Not the property test |
