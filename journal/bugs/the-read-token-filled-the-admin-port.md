# `read.token` could shut out the admin and `/healthz`

**Found by** the tester of access, a model; access-10.

**How it showed.** Beside 260 connections that polled with it, nobody else got an answer.

**Cause.** A connection that had shown any token was never evicted.

**Fix.** Lesser tokens keep half of the places. Beyond that they get one answer for each connection, as strangers do.

**Test.** `a_token_that_only_reads_cannot_fill_the_port`.
