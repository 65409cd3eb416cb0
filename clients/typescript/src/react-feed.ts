import type { Lantern } from './lantern.ts';
import { OverviewFollower, type OverviewOptions, type OverviewView } from './overview.ts';
import { signedOut, useLatest, useOwned } from './react-owned.ts';

export type { OverviewOptions, OverviewView };

/** An overview of a project's or a home's topics. It loads again after any reset. */
export function useFeed<Overview, Edit = unknown>(
  lantern: Lantern | undefined,
  feed: string,
  options: OverviewOptions<Overview, Edit>,
): OverviewView<Overview> {
  const latest = useLatest(options);
  return useOwned<OverviewView<Overview>>(
    [lantern, feed, JSON.stringify(options.key)],
    { status: 'connecting', ...signedOut(lantern) },
    (show) => {
      if (lantern?.state === 'closed') show({ status: 'closed', error: lantern.error });
      else return lantern && new OverviewFollower(lantern, feed, latest, show);
    },
  );
}
