# KB1241: one collated key took gigabytes

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A `$group` on 60 MB of one ligature raised a member's memory by 1.8 GiB.

**Cause.** The buffer grew to whatever size ICU asked for.

**Fix.** The size that ICU's first call returns is charged three times over before the buffer grows. A compound key also stops growing once it is past
a document's limit.

**Test.** `Collator.ChargesItsRequest`.
