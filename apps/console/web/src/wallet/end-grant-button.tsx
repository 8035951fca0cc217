import type { GrantTerms } from '@nereid/sdk';
import type { ComponentChildren } from 'preact';
import { useState } from 'preact/hooks';
import { ActionButton, ErrorNotice } from '../components/basic.js';
import { Dialog } from '../components/dialog.js';
import { useAction } from '../hooks.js';
import { describeWalletError } from './messages.js';

interface Props {
  readonly verb: string;
  readonly terms: GrantTerms;
  readonly end: () => Promise<unknown>;
  /** The consequences. */
  readonly children: ComponentChildren;
}

/** Ends a grant after a confirmation. The dialog stays open until the zone's proof is verified. */
export function EndGrantButton({ verb, terms, end, children }: Props) {
  const [isOpen, setIsOpen] = useState(false);
  const ending = useAction(
    () => end().then(() => setIsOpen(false)),
    (error) => `It may not have ended. ${describeWalletError(error)}`,
  );
  return (
    <div class="row actions">
      <button onClick={() => setIsOpen(true)}>{verb}</button>
      {isOpen && (
        <Dialog title={`${verb} “${terms.label}”?`} onClose={() => setIsOpen(false)}>
          <p>{children}</p>
          <ActionButton action={ending} isPrimary>
            Confirm
          </ActionButton>
          <ErrorNotice error={ending.error} />
        </Dialog>
      )}
    </div>
  );
}
