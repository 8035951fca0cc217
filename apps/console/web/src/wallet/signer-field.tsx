import type { Hex } from '@nereid/sdk';
import type { ComponentChildren } from 'preact';
import { useState } from 'preact/hooks';
import type { LocalDevices } from './devices.js';

/** Lets the shopper choose which key signs. The field appears once this browser has a device. */
export function useSigner(devices: LocalDevices): { device?: Hex; field: ComponentChildren } {
  const [selection, setSelection] = useState('');
  const options = devices.list();
  const field = options.length > 0 && (
    <label>
      Sign with
      <select value={selection} onChange={(event) => setSelection(event.currentTarget.value)}>
        <option value="">The owner's key</option>
        {options.map(({ publicKey, label }) => (
          <option value={publicKey}>Device: {label}</option>
        ))}
      </select>
    </label>
  );
  return { device: selection === '' ? undefined : selection, field };
}
