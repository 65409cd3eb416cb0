# Pages time out on a starved replica under TLS

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** Under TLS, a replica that is short of processor time sends only Chromium's waiting viewers elsewhere. Other pages wait 10 s, and dial again. No event is lost.

**Fix.** Every browser is now told by its hello, and any socket may be [sent to neighbours that have room](../turning-a-crowd-away.md). Firefox starts first instead.

**Test.** `UntoldSocketsTest`, whose lobby is now told that its neighbours have room.
