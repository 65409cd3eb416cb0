# A token from `lantern token --info` showed no name in the guide's roster

**Found by** a model that was building a dashboard from the manual alone.

**How it showed.** The roster of the presence guide showed blank names.

**Cause.** The command wrote `info` as a string, and the guide reads `info.name`.

**Fix.** `--info Ana` writes `{"name":"Ana"}`.

**Test.** `IssuedKeysTest.aTokensNameIsWhereTheGuidesRosterLooksForIt`.

**Cost.** A page that shows `info` itself for this command's tokens must show `info.name`. The name has 9 bytes less room.
