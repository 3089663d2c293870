# KB1227: one document under a collated compound index stopped apply

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A title of 150,000 zero-width spaces beside 45,000 tags stopped all writes for minutes.

**Cause.** The title went through ICU again for each tag, and added no byte to any key.

**Fix.** Each field keeps the key of its value while another field moves through an array. Text counts toward a document's limit even if its key is
short. See [the design](../design/pricing-collation.md).

**Test.** `test_a_field_is_collated_once_for_all_its_keys`.
