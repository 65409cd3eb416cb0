# A lost home's 503s wait a second at the door

**Found by** the audit, and traced by a model testing the core. A request of 3.75 MB that could not commit filled the door's window until its 504. Each further publish waited a second in the line, and only then went in to be refused.

**Fix.** Once a home has stored nothing for 1.5 s with bytes inside, and is not overloaded, the window holds nobody back. They would have gone in after a second anyway, and `publish_bytes` still bounds them.

**Test.** `ModestHomeTest.aLargeRequestThatCannotCommitDelaysNoRefusal`.
