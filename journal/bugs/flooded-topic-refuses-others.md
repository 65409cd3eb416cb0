# A flooded topic got others refused

**Found by** a model that read `TopicThrottle`.

**How it showed.** While a lane refused one topic for flooding, it refused one in 8,192 of its other topics too, of any project.

**Cause.** Stored bytes were counted by the topic's hash.

**Fix.** A slot counts only to 16 KiB in each window of 250 ms. Past that, its topics are counted one by one, starting from the slot's count. So a topic bears at most 16 KiB of others' bytes, against a limit of 256 KiB or more.

**Cost.** Two lookups in a map that is usually empty, for each topic of a request. That was not timed.

**Test.** `FloodedTopicTest`.
