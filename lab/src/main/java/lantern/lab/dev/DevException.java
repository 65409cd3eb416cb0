package lantern.lab.dev;

import lantern.base.config.ConfigException;

/** The dev cluster cannot do what was asked. The message is meant for the user. */
public final class DevException extends ConfigException {
  private static final long serialVersionUID = 1;

  DevException(String message) {
    super(message);
  }
}
