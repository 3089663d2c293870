# KB453: `member force` failed although it had forced the set

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A survivor without a log was forced alone, as the command advises, while the other survivor still ran. It led and took
writes, but the command exited 1, and `status` called it a member of another set.

**Cause.** A force without a log makes a new set id. The command line kept to the id of the member that was left out.

**Fix.** `hello` also gives `formerSetHash`. The command line follows a set that was forced out of the one that it knows, unless that one
still has a leader.

**Test.** `test_the_command_line_follows_it_once_it_is_forced_alone`.

**Cost.** One more field in `hello`, from such members only.
