# The manual's rolling restart never turned `peer_tls` on

**Found by** a model testing the documented procedures.

**How it showed.** The first replica's `/votez` and the second's `/stopz` refused for ever.

**Cause.** A process speaks only TLS or only plain text to its peers, and the manual did not say so.

**Fix.** The manual gives steps that end: restart a region together. `status` already names `peer_tls` when a neighbour is unheard. Speaking both would let a plain peer into a cluster that asks for TLS.

**Cost.** The change still costs each region a restart's outage.

**Test.** None in the project, since only the manual changed.
