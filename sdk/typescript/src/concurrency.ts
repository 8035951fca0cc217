/** Like `Promise.all(values.map(convert))`, with at most `maxConcurrency` conversions in progress. */
export async function mapConcurrently<T, R>(
  values: readonly T[],
  convert: (value: T) => Promise<R>,
  maxConcurrency = 16,
): Promise<R[]> {
  const results: R[] = [];
  const remaining = values.entries();
  const convertRemaining = async () => {
    for (const [index, value] of remaining) results[index] = await convert(value);
  };
  await Promise.all(Array.from({ length: Math.min(values.length, maxConcurrency) }, convertRemaining));
  return results;
}
