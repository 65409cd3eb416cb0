package lantern.base.config;

/** A mistake in how Lantern was set up. The message says where and what, and is all a user sees. */
public class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }
}
