# A user's dead socket kept her from her own topics

**Found by** a model trying faults that users of similar systems have reported. After a change of network, a page with 30 topics and a limit of 50 was refused ten of them for 938 s, and then reset.

**Cause.** The limit counts all of a user's connections, and only the kernel ended a dead one.

**Fix.** When the limit refuses a connection, the process asks that user's others for a sign of life, and closes those that give none in 4 s. A WebSocket must answer a ping, or be taking a backlog. An event stream cannot answer, so its peer's TCP must acknowledge a ping frame. Behind a proxy that peer is the proxy, and so a dead stream still counts until the proxy ends it.

`TCP_USER_TIMEOUT` was the first idea. It sees nothing behind a proxy, and would close every user's sockets in a short outage. Closing streams unasked would have two living pages take each other's topics for ever.

**Tests.** `MembersTest.aUsersSocketThatAnswersNothingGivesWayToOneThatIsAlive` and `oneThatAnswersKeepsItsTopics`.

**Cost.** While a user is being refused, her other connections get a ping every 4 s, and each port thread looks through its connections twice a second. A living client that reads nothing for those 4 s is closed with 1013, and resumes.
