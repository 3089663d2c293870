# KB970: a founder's fast clock set the cluster time

A set took its first second from the founder's last tick. If the founder had heard no other clock by that tick, it used its own. One fast clock then put cluster times
ahead until the others caught up. A test of clocks failed once in CI, and 9 of 60 foundings showed it.

A member without a set now tells a candidate its clock before it answers, and the candidate takes each new reading at once.
