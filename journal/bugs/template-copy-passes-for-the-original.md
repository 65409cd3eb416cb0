# A copy made from a template passed for the original

**Found by** a model testing the clients and connectors. The application was pointed at a copy made by `create database … template`, and the relay was not. New pages went `live` on the original's heartbeats.

**Cause.** The copy has the same server, oids, file nodes and `xmin`s.

**Fix.** The version holds each file's path in place of its node. The path names the database.

**Test.** `outbox-migrations.test.ts`: "vouches for no snapshot of a copy made from a template".

**Cost.** Moving the database to another tablespace starts a generation.
