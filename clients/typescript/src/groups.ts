import type { FollowOptions } from './follow.ts';
import type { Lantern } from './lantern.ts';
import type { TopicState } from './subscription.ts';

interface Member {
  state: TopicState;
  onGroupState?(state: TopicState): void;
}

const groups = new WeakMap<Lantern, Map<string, Set<Member>>>();

/**
 * As `follow`, but those of one client and topic form a group, so that a badge can speak for boards
 * in other components. The group is `live` only while all its members are.
 */
export function followInGroup<Edit>(
  client: Lantern,
  topic: string,
  options: FollowOptions<Edit>,
  onGroupState?: (state: TopicState) => void,
): { close(): void } {
  const member: Member = { state: 'connecting', onGroupState };
  const subscription = client.follow<Edit>(topic, {
    ...options,
    onState(state) {
      member.state = state;
      options.onState?.(state);
      tell(group);
    },
  });
  const topics = groups.get(client) ?? new Map<string, Set<Member>>();
  const group = topics.get(topic) ?? new Set();
  groups.set(client, topics.set(topic, group.add(member)));
  tell(group);
  return {
    close() {
      subscription.close();
      group.delete(member);
      if (group.size === 0) topics.delete(topic);
      tell(group);
    },
  };
}

function tell(group: Set<Member>): void {
  const state = [...group].find((member) => member.state !== 'live')?.state ?? 'live';
  for (const member of group) member.onGroupState?.(state);
}
