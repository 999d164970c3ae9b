# A player could name an actor that `decant actor call` couldn't call

**How it showed.** A tester, a model, joined `room/wow*!b`. The command's own token for that address then didn't cover it.

**The cause.** The address was read as a prefix whose rest must have no `b`.

**The fix.** An entry of `actors` always covers the address that it spells. The test is `a_whole_address_covers_its_actor_whatever_its_key_has`.

**What is left.** A login service that signs `room/a*` for a player who has typed that key grants a prefix. A node can't tell that token from one that means the prefix. Refusing keys with a `*` would lock stored actors away, and wouldn't narrow that token either. The manual now says so where it describes `actors`.
