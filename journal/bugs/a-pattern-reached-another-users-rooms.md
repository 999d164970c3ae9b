# A pattern reached another user's rooms

**How it showed.** Under the OIDC pattern `room/{sub}-*`, the user `bob` could join `room/bob-2-private`.

**Cause.** An earlier fix gave a user whose name has the separator no address under such a pattern, so that no address is within the patterns of two users.
But `bob-2` can still log in, and a game can make that room for him in other ways, by a letter or a backend. To `bob`, it is just one more address
that begins with `room/bob-`.

**Fix.** The `*` of a pattern with a claim no longer stands for the separator. An address then splits in only one way, and that names its user. A grant
says so as `room/bob-*!-`, which the cluster's own tokens can use too.

**Test.** `no_address_is_within_the_patterns_of_two_users` demanded that `bob` does reach `counter/bob-2-private`. It now demands that he doesn't, and that he
reaches `counter/bob-private`. So changed, it failed on the old node.

**On the way.** Refusing the login of `bob-2` would close the same hole, and would lock out a user for the name of one of his guilds.

**Cost.** A game whose addresses have the separator twice, such as `room/{sub}/a/b` under `room/{sub}/*`, must pick another separator, or list `room/{sub}/a/*` too.
A login service that puts a user's name into its own tokens must still choose its prefixes with care.

**Second reading.** Read, and its test was run. The changed test had demanded the bug, and now has one more case, so it is as strict. Nothing was found.
