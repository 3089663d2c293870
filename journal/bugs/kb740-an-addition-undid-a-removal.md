# KB740: a waiting `member add` undid a later `member remove`

Only the leader that took both requests knew that the second contradicted the first. After a failover the first command simply asked again.

A command that retries now reads the configuration first. If its change is not in effect, and the version has moved by two or more, the change may
have been made and undone, so it fails and says so. Two unrelated changes during one failover fail it too, and the operator then repeats it.

Test: `test_an_addition_that_outlasts_its_leader_does_not_undo_a_later_removal`.
