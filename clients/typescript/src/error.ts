/** Anything that went wrong. Programs look at `code`; `message` is for people. */
export class LanternError extends Error {
  override readonly name = 'LanternError';

  constructor(
    /** One of the server's error codes, or one of the client's own. */
    readonly code: string,
    message: string,
    /** With `wrong_seq`, or `forbidden` by the topic's owner: the topic's last number. */
    readonly head?: number,
    /** With `outcome_unknown`: the last obstacle. */
    override readonly cause?: LanternError,
  ) {
    super(message);
  }
}

/**
 * Calls the application. What it throws surfaces as an uncaught error, as from a DOM listener, and
 * cannot leave the client halfway through a step.
 */
export function notify<T>(callback: ((value: T) => void) | undefined, value: T): void {
  try {
    callback?.(value);
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
