# A gateway that started before its replicas kept a pending change

**Found by** a model that was checking a record of requests on real processes.

**How it showed.** Long after it had reached its replica, it answered `unknown_home` or `wrong_region` for a home whose removal or narrowing nobody had ordered.

**Cause.** With no answer at its start, it took its file as in force. Later it only ever moved towards that file.

**Fix.** It goes on asking until a replica knows what is in force, and then takes what it would have taken at its start.

**Test.** `GatewayConfigTest`, and a mutant.

**Cost.** Such a gateway asks one replica every two seconds until then. It can still give those answers between reaching a replica and that question.
