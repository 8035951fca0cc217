import { type Address, address } from '../encoding/address.js';
import { list, parseJson, struct } from '../encoding/codec.js';
import { hash, type Hex, u32 } from '../encoding/primitives.js';
import { InputError, prefixField, requireEvidence } from '../errors.js';
import { ChannelEvidence, type StateRecord, Submission } from '../protocol/channel-types.js';
import type { WalletStore } from './store.js';

const VERSION = 1;
const Identity = struct({ version: u32, networkId: hash, address });
const Content = struct({ evidence: ChannelEvidence, unresolved: list(Submission) });

const getSequence = (record: StateRecord | undefined): bigint =>
  record?.state.debit.transfer.terms.sequence ?? 0n;

/** What a wallet keeps in its store. */
export class WalletState {
  /** The newest verified head of each chain. */
  evidence: ChannelEvidence = {};
  /** Consecutive signed transfers whose outcomes are not known. */
  unresolved: readonly Submission[] = [];
  #savedDocument: string | undefined;

  constructor(
    private readonly store: WalletStore,
    readonly networkId: Hex,
    readonly address: Address,
  ) {}

  get sequence(): bigint {
    return getSequence(this.evidence.state);
  }

  async load(): Promise<void> {
    const document = (this.#savedDocument = await this.store.load());
    if (document === undefined) return;
    try {
      const identity = parseJson(Identity, document);
      for (const [name, expected] of [
        ['version', VERSION],
        ['networkId', this.networkId],
        ['address', this.address],
      ] as const) {
        if (identity[name] !== expected)
          throw new InputError(`expected ${expected}, got ${identity[name]}`, name);
      }
      ({ evidence: this.evidence, unresolved: this.unresolved } = parseJson(Content, document));
    } catch (error) {
      throw prefixField(error, 'store');
    }
  }

  async save(): Promise<void> {
    const identity = Identity.toJson({ version: VERSION, networkId: this.networkId, address: this.address });
    const document = JSON.stringify(Object.assign({}, identity, Content.toJson(this)));
    if (document === this.#savedDocument) return;
    // A save that fails may still have replaced the document.
    this.#savedDocument = undefined;
    await this.store.save(document);
    this.#savedDocument = document;
  }

  acceptRecord(record: StateRecord): void {
    if (getSequence(record) > this.sequence) this.evidence = { ...this.evidence, state: record };
  }

  /** Takes the zone's verified heads. Signing on a rolled-back head could pay a reference twice. */
  acceptEvidence(evidence: ChannelEvidence): void {
    const sequence = getSequence(evidence.state);
    requireEvidence(
      sequence >= this.sequence,
      `the zone's state chain ends at sequence ${sequence}, but this wallet holds its signed state ${this.sequence}`,
    );
    this.evidence = evidence;
  }
}
