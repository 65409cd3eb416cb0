import { useEffect, useRef, useState } from 'react';
import type { LanternError } from './error.ts';
import type { Lantern } from './lantern.ts';
import type { TopicState } from './subscription.ts';

/** Whose each of `useLantern`'s clients is. */
export const users = new WeakMap<Lantern, string>();

/** What every view shows once its client's user is signed out. */
export function signedOut(lantern: Lantern | undefined): {
  status?: TopicState;
  error?: LanternError;
} {
  return lantern?.error ? { status: 'closed', error: lantern.error } : {};
}

/** A value is kept with what it was opened for, so that no render gets another user's or topic's. */
export function useOwned<T>(
  owner: unknown[],
  initial: T,
  open: (show: (value: T) => void) => { close(): void } | undefined,
): T {
  const [shown, setShown] = useState<{ owner: unknown[]; value: T }>();
  useEffect(() => {
    let isOpen = true;
    const source = open((value) => isOpen && setShown({ owner, value }));
    return () => {
      isOpen = false;
      source?.close();
      setShown(undefined);
    };
    // biome-ignore lint/correctness/useExhaustiveDependencies: `open` differs only with the owner.
  }, owner);
  return shown?.owner.every((part, i) => Object.is(part, owner[i])) ? shown.value : initial;
}

export function useLatest<T>(value: T): { readonly current: T } {
  const ref = useRef(value);
  useEffect(() => {
    ref.current = value;
  });
  return ref;
}
