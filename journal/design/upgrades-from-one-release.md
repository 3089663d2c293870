# Upgrades from one release

**The problem.** Members down to 0.5.2 could share a set, so about 60 places asked which set version held, and each kept a second way to write. A model-run review
counted about 480 such lines, and four known issues that only mixed sets had.

**The decision.** A member must read set version 8, which is release 0.6.1's. An older one is refused at its greeting, or by its gossip if a bridge passes that on.

A binary of 0.6.1 does not imply set version 8, since a new set, an old directory and a restored backup all begin lower. There were three ways to close that gap.

| Option | Outcome |
|---|---|
| Found every set at version 8 | It leaves old directories, and change streams know a founding by its low version |
| Open each term with the raised configuration | It would replace a forced configuration before that has committed |
| Raise as before, to at least 8, and take no write until that is applied | Chosen. It is one condition, and costs one more commit, once in a set's life |

**What stays.** Everything that reads stored data. Consensus still knows that entries below versions 6 and 7 name no boots and no history, since an old
directory's first term begins there. A finished mirror of 0.6.0 keeps its way back, since its record is stored data. An unfinished one is refused, and the
command of 0.6.1 finishes or discards it.

**Tests.** Each older binary takes minutes to build on a fresh machine. Release 0.5.2 is no longer built: the directories and backups that tests made with it are a fixture.
Release 0.6.0 stays, since over 30 tests need data that only it would store.
