# A delete that got 404 counted as done

**Found by** the tester of what lies outside Decant, a model; outside-10.

**How it showed.** A gateway had no route for the bulk delete. Nothing was ever erased, and neither status nor `decant doctor` said so.

**The cause.** `delete_batch` forgave "missing". In a folder that is about one file, but a bucket says it only of the whole request.

**The fix.** It is forgiven only in a folder. A new node's trial of the store now fails too, as it does when deleting is denied.

**The test.** `a_delete_that_a_bucket_answers_with_404_has_failed`. It costs nothing.
