import { reconnectMs } from './backoff.ts';
import { ageMs, type Moment, now } from './clock.ts';
import type { Connection } from './connection.ts';
import { LanternError, notify } from './error.ts';
import type { HomeState, Roster } from './frames.ts';
import type { TopicState } from './subscription.ts';

export interface JoinOptions<State = unknown, Info = unknown> {
  /** What the others are shown of this tab: JSON of up to 256 bytes. */
  state?: State;
  /** The whole roster, after each change. States that change quickly are skipped. */
  onRoster(roster: Roster<State, Info>): void;
  /** The last roster is current only while this is `live`. */
  onState?(state: TopicState): void;
  /** The room was refused. If it is `forbidden`, the next token tries again. */
  onError?(error: LanternError): void;
}

export interface Membership<State = unknown> {
  /** This tab's `id` in rosters. */
  readonly id: string;
  /** Call it as often as you like. Throws `too_large` past 256 bytes. */
  setState(state: State): void;
  leave(): void;
}

interface RoomHost {
  readonly connection: Connection;
  homeState(topic: string): HomeState | undefined;
  report(error: LanternError): void;
}

const MAX_STATE_BYTES = 256;
const STATE_EVERY_MS = 100;
/** After an outage, everyone's events come before anyone's roster. */
const REJOIN_WITHIN_MS = 5_000;
/** By then, a socket that was dead when it took a leave has been unlisted anyway. */
const REPEAT_LEAVE_MS = 45_000;
const PASSING_ERRORS = new Set(['overloaded', 'not_ready']);

/** One client's rooms. It is in each once, however many parts of the page have joined it. */
export class Rooms {
  readonly byTopic = new Map<string, Room>();
  readonly #id = Math.random().toString(36).slice(2, 10);
  readonly #host: RoomHost;
  readonly #left: (topic: string) => void;
  /** The rooms that it has left, with when a socket first took that news, if one has. */
  readonly #leaves = new Map<string, Moment | undefined>();
  #hasOpened = false;

  constructor(host: RoomHost, left: (topic: string) => void) {
    this.#host = host;
    this.#left = left;
  }

  join(topic: string, options: JoinOptions): Membership {
    if (!options.onRoster) throw new TypeError('join needs onRoster');
    const state = options.state === undefined ? undefined : jsonOf(options.state);
    const forget = (mayBeListed: boolean) => {
      this.#forgetOldLeaves();
      if (mayBeListed) this.#sayItHasLeft(topic);
      if (this.byTopic.delete(topic)) this.#left(topic);
    };
    const room = this.byTopic.get(topic) ?? new Room(topic, this.#id, this.#host, forget);
    this.byTopic.set(topic, room);
    const guest: Guest = { options, state: 'connecting' };
    room.add(guest, state);
    return {
      id: this.#id,
      setState: (state) => room.setState(guest, jsonOf(state)),
      leave: () => room.remove(guest),
    };
  }

  /** The connection is new, lost or closed, so the replica knows nothing of any room. */
  restart(): void {
    const waitMs = this.#hasOpened ? Math.random() * REJOIN_WITHIN_MS : 0;
    this.#hasOpened ||= this.#host.connection.isOpen;
    this.#forgetOldLeaves();
    for (const [topic, toldAt] of [...this.#leaves]) this.#sayItHasLeft(topic, toldAt);
    for (const room of this.byTopic.values()) room.restart(waitMs);
  }

  /** The socket is about to close on purpose. That leaves only the rooms that it has joined. */
  sayGoodbye(): void {
    this.#hasOpened = false;
    for (const [topic, room] of this.byTopic) if (room.awaitsRejoin) this.#sayItHasLeft(topic);
  }

  settle(): void {
    for (const room of this.byTopic.values()) room.settle();
  }

  /** With the tab's id, since it may have joined only on an earlier socket. */
  #sayItHasLeft(topic: string, toldAt?: Moment): void {
    const { connection } = this.#host;
    connection.send({ type: 'leave', topic, id: this.#id });
    this.#leaves.set(topic, toldAt ?? (connection.isOpen ? now() : undefined));
  }

  #forgetOldLeaves(): void {
    for (const [topic, toldAt] of this.#leaves) {
      const isOld = toldAt !== undefined && ageMs(toldAt) >= REPEAT_LEAVE_MS;
      if (isOld || this.byTopic.get(topic)?.hasEverJoined) this.#leaves.delete(topic);
    }
  }
}

interface Guest {
  readonly options: JoinOptions;
  state: TopicState;
  roster?: Roster;
}

class Room {
  readonly #topic: string;
  readonly #id: string;
  readonly #host: RoomHost;
  readonly #forget: (mayBeListed: boolean) => void;
  readonly #guests = new Set<Guest>();
  #json = 'null';
  /** The state that this socket was last sent, unless it was refused. */
  #sentJson: string | undefined;
  /** The latest on this socket. */
  #roster: Roster | undefined;
  /** Nothing is sent while it runs. */
  #pause: ReturnType<typeof setTimeout> | undefined;
  #isForbidden = false;
  #hasEverJoined = false;
  #hasReportedLimit = false;
  #failures = 0;

  constructor(topic: string, id: string, host: RoomHost, forget: (mayBeListed: boolean) => void) {
    this.#topic = topic;
    this.#id = id;
    this.#host = host;
    this.#forget = forget;
  }

  get hasEverJoined(): boolean {
    return this.#hasEverJoined;
  }

  get awaitsRejoin(): boolean {
    return this.#hasEverJoined && this.#sentJson === undefined;
  }

  add(guest: Guest, json = this.#json): void {
    this.#guests.add(guest);
    this.#isForbidden = false;
    this.setState(guest, json);
    // No callback may come before `join` has returned.
    queueMicrotask(() => this.settle());
  }

  remove(guest: Guest): void {
    if (!this.#guests.delete(guest) || this.#guests.size > 0) return;
    clearTimeout(this.#pause);
    this.#forget(this.#hasEverJoined);
  }

  setState(guest: Guest, json: string): void {
    if (!this.#guests.has(guest)) return;
    this.#json = json;
    this.#send();
  }

  restart(waitMs: number): void {
    clearTimeout(this.#pause);
    this.#pause = this.#sentJson = this.#roster = undefined;
    this.#isForbidden = false;
    if (waitMs === 0) this.#send();
    else if (this.#host.connection.isOpen) this.#sendAfter(waitMs);
  }

  /** There is a new token. */
  retry(): void {
    if (this.#isForbidden) this.restart(0);
  }

  receive({ count, members }: Roster): void {
    // A join that followed a refused one may have been taken, and its roster comes only once.
    if (!this.#hasEverJoined || this.#isForbidden) return;
    this.#roster = members ? { count, members } : { count };
    this.#failures = 0;
    this.#hasReportedLimit = false;
    this.settle();
  }

  refused(error: LanternError): void {
    if (PASSING_ERRORS.has(error.code)) {
      this.restart(STATE_EVERY_MS + reconnectMs(this.#failures++));
      if (error.limit && !this.#hasReportedLimit) {
        this.#hasReportedLimit = true;
        this.#host.report(error);
      }
      this.settle();
      return;
    }
    this.#sentJson = this.#roster = undefined;
    this.#isForbidden = error.code === 'forbidden';
    const guests = [...this.#guests];
    if (this.#isForbidden) this.settle();
    else for (const guest of guests) this.remove(guest);
    for (const { options } of guests) {
      if (error.code !== 'forbidden') notify(options.onState, 'closed');
      notify(options.onError ?? this.#host.report, error);
    }
  }

  /** Tells everyone how things stand. A callback may leave, or close the client. */
  settle(): void {
    for (const guest of this.#guests) {
      if (this.#roster && guest.roster !== this.#roster) {
        guest.roster = this.#roster;
        notify(guest.options.onRoster, this.#roster);
      }
      const state = this.#state();
      if (guest.state === state || !this.#guests.has(guest)) continue;
      guest.state = state;
      notify(guest.options.onState, state);
    }
  }

  #state(): TopicState {
    const { state } = this.#host.connection;
    if (state !== 'connected') return state;
    if (this.#isForbidden) return 'connecting';
    const home = this.#host.homeState(this.#topic);
    return home && (this.#roster || home === 'cut_off') ? home : 'catching_up';
  }

  #send(): void {
    const { connection } = this.#host;
    if (this.#pause !== undefined || this.#isForbidden || !connection.isOpen) return;
    if (this.#json === this.#sentJson) return;
    this.#sentJson = this.#json;
    this.#hasEverJoined = true;
    const state = JSON.parse(this.#json);
    connection.send({ type: 'join', topic: this.#topic, id: this.#id, state });
    this.#sendAfter(STATE_EVERY_MS);
  }

  #sendAfter(waitMs: number): void {
    this.#pause = setTimeout(() => {
      this.#pause = undefined;
      this.#send();
    }, waitMs);
  }
}

function jsonOf(state: unknown): string {
  const json = JSON.stringify(state) ?? 'null';
  const refusal = refusalOfState(json);
  if (refusal) throw refusal;
  return json;
}

export function refusalOfState(json = 'null'): LanternError | undefined {
  // Some runtimes have no `TextEncoder`.
  if (encodeURIComponent(json).replace(/%../g, '.').length <= MAX_STATE_BYTES) return undefined;
  return new LanternError('too_large', 'a state is at most 256 bytes of JSON');
}
