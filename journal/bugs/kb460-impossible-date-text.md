# KB460: an impossible date was read as another

**Found by** an independent, model-run check of queries against MongoDB.

**How it showed.** `$toDate` read "2026-01-32" as 2 January at 08:00, and `onError` never ran. "2026031" was 1 March.

**Cause.** When `%Y-%m-%d` failed, `%Y-%m` matched and "-32" passed as an offset. `%Y%m%d` took fewer than eight digits.

**Fix.** No dash or digit may follow `%Y-%m`, `%Y%m%d` needs eight digits, and an offset in text has at most 24 hours and 59 minutes.
Of 25,300 spellings, those that both this and MongoDB 8.0.23 accept now agree, but for a zone's name and the rounding of microseconds before 1970.

**Test.** `test_text_that_is_no_date_is_not_read_as_another`.

**Cost.** Such text is now an error, including some impossible offsets that MongoDB accepts.
