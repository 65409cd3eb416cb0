/** What a replica may say beside an error's code. */
export interface Details {
  readonly head?: number;
  readonly regions?: readonly string[];
  readonly limit?: string;
}

/** Anything that went wrong. Programs look at `code`; `message` is for people. */
export class LanternError extends Error {
  override readonly name = 'LanternError';
  /** With `wrong_region`: the regions that serve the topic's home. */
  declare readonly regions?: readonly string[];
  /** With `overloaded`: `'token'` if the token's own limit was passed. */
  declare readonly limit?: string;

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

/** A replica's refusal of something that was asked of a topic. */
export function refusalOf(
  topic: string,
  { error, message, head, regions, limit }: Details & { error: string; message: string },
): LanternError {
  const advice = regions ? `; give this home an address of ${regions.join(' or ')} in "homes"` : '';
  const refusal = new LanternError(error, `${topic}: ${message}${advice}`, head);
  return Object.assign(refusal, regions && { regions }, limit && { limit });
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
