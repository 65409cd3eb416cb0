/** Milliseconds on a clock that nobody can set. It may stand still while the machine sleeps. */
export const steadyMs = () => performance.now();

/** A time on both clocks, for the few things that go on ageing while the machine sleeps. */
export interface Moment {
  readonly steadyMs: number;
  readonly wallMs: number;
}

export const now = (): Moment => ({ steadyMs: steadyMs(), wallMs: Date.now() });

export const plus = (at: Moment, ms: number): Moment => ({
  steadyMs: at.steadyMs + ms,
  wallMs: at.wallMs + ms,
});

/** By whichever clock has run further. A step of the wall clock can only make it too old. */
export const ageMs = (at: Moment): number =>
  Math.max(steadyMs() - at.steadyMs, Date.now() - at.wallMs);

/** As `AbortSignal.timeout`, which older releases of React Native lack. */
export function timeoutSignal(ms: number): AbortSignal {
  const controller = new AbortController();
  const timer: unknown = setTimeout(() => controller.abort(new Error('it took too long')), ms);
  (timer as { unref?(): void }).unref?.();
  return controller.signal;
}
