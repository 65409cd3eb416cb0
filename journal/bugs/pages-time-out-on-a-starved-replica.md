# Pages time out on a starved replica under TLS (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** Under TLS, a replica that is short of processor time sends only Chromium's waiting viewers elsewhere. Other pages wait 10 s, and dial again. No event is lost.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `UntoldSocketsTest`.
