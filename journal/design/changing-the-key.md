# Changing the members' key

Writing the runbook's section on keys showed that there was no safe way to do it. Members with different keys refuse each other, so a
rolling restart split the set in two. It could survive no further fault meanwhile, and without crash marks it stopped until the last restart.

| Option | |
|---|---|
| Several keys in one file, as MongoDB has | White space in a key file is ignored, so an existing key that wraps over lines would change its meaning |
| The dialler sends a proof for each key | It saves one round of restarts, but changes the handshake |
| Reload the key on SIGHUP | Connections made with the old key would stay open |
| The acceptor also takes a second key, and answers with the one that matched | Built (`861739c`). No message changes. It takes three rounds of restarts |

Five members under TLS went through all three rounds beside checked traffic: 4,221 answers, none wrong or failed.
