# A collector that is named in an options file keeps Lantern from starting

**Found by** a model testing what the code assumes of the JVM. Four of four such ways failed.

**Cause.** The launcher named G1 unless it found another collector in three variables. The JVM also reads files and `_JAVA_OPTIONS`, and refuses two collectors.

**Fix.** The search is gone. `-XX:+AlwaysActAsServerClassMachine` makes G1 the default on any machine, and names no collector.

**Test.** `launcher.test.ts`, "a collector that the operator names wins".
