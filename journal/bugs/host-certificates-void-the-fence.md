# Certificates that name hosts voided the fence

**Found by** a tester, which is a model, with an authority of its own.

**How it showed.** Each certificate named only its replica's `peer` host. A replaced home's machines returned, stayed ready, and acknowledged 15 of 15 publishes, which were lost. `lantern status` said "No problems".

**Cause.** Only the old machine can open the fence's link. Its certificate was held against today's config file, which no longer lists its host.

**Fix.** Any replica's certificate from the cluster's authority opens that link, and no other. Such a caller is told that it was replaced, and is believed about nothing else.

**Test.** `OldCertificateTest`, over real TLS.
