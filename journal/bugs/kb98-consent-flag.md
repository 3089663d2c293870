# KB98: `member force --accept-data-loss=false` forced the set

**Found by** an independent, model-run check that followed up leads.

**How it showed.** With that command line, as a script makes from `--accept-data-loss=$CONFIRMED`, the set was forced and a write was lost.

**Cause.** The flag had to be present, and its value was never read.

**Fix.** It is bound to a boolean, which must be true. Reading every other flag found two more of the kind. `--json=false` printed failures
as JSON. And the parser takes `--flag=` for `--flag`, so an unset variable turned on `--accept-data-loss`, `--insecure` or `--all`. An
empty value after `=` is now a usage error for every option.

**Test.** `tests/e2e/test_cli_flags.py`.

**Cost.** None.
