# With `rust_crypto` of `jsonwebtoken`, the first login ended each node

**Found by** the tester of a studio's plain use, a model; field-2.

**How it showed.** The nodes were ready, and one honest login at each ended all three.

**The cause.** The library picks its provider by its features, and panics if it has two.

**The fix.** Decant installs its own before it signs or checks a token, unless the game has installed one.

**The test.** `scripts/check-packages` turns that feature on, and mints and checks a token. In the workspace the feature would reach every test and the audit of dependencies.

**What it costs.** A game that installs a provider must do so before `Game::main`.
