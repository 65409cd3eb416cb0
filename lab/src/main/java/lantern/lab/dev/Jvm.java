package lantern.lab.dev;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lantern.node.cli.Main;

/** How a dev cluster's processes run. Each has the classes and the JVM options of this one. */
public enum Jvm {
  /** Less memory, and a cheaper start: fifteen replicas have to fit a laptop. */
  LIGHT("-Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"),

  /** The collector and the compiler of production. */
  FULL("-Xmx1g");

  private final String options;

  Jvm(String options) {
    this.options = options;
  }

  /** What {@code ./lantern} would run with these arguments. */
  public List<String> command(String... arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:ActiveProcessorCount=2");
    command.addAll(List.of(options.split(" ", -1)));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(this::inherits)
        .forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of(arguments));
    return command;
  }

  /** A debugger's port is taken already, and a JVM refuses two collectors. */
  private boolean inherits(String option) {
    return !option.startsWith("-agentlib:")
        && !(this == LIGHT && option.matches("-XX:\\+Use\\w+GC"));
  }
}
