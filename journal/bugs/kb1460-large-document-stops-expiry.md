# KB1460: one large document stopped all expiry on full disks

A model-run tester of the fixes for disk space found it. The fix of KB1301 caused it. In a collection with images, a document of 5 MB could not be deleted, and expiry and delete jobs chose it again and again.

On a full disk, copies of deleted documents get a little room each second, and this one's never fitted. A delete of one document now passes if the log has room for it. The next such delete waits until that rate has paid for it.
`test_one_large_document_with_images_can_be_deleted_from_a_full_disk` shows it.
