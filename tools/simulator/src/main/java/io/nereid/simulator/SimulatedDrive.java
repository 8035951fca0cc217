package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A host's storage, with its page cache and its faults. Paths look like {@code /raft/term}. */
public final class SimulatedDrive {
  public static final Duration DEFAULT_LATENCY = Duration.ofNanos(500_000);

  public static final Duration DEFAULT_READ_LATENCY = Duration.ofNanos(20_000);

  private final String hostName;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<String, DirectoryState> directories = new TreeMap<>();
  private Duration latency = DEFAULT_LATENCY;
  private Duration readLatency = DEFAULT_READ_LATENCY;
  private long readNanos;
  private Consumer<Bytes> syncObserver = _ -> {};
  private boolean full;
  private boolean outOfDescriptors;
  private int generation;
  private int openFileCount;
  private int operationsBeforeInterrupt;
  private @Nullable Runnable interrupt;

  SimulatedDrive(String hostName, Scheduler scheduler, SplittableRandom random) {
    this.hostName = hostName;
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Returns the mean duration of {@link EventLoop#runBlocking}. */
  public Duration getLatency() {
    return latency;
  }

  /** Sets the mean duration of later {@link EventLoop#runBlocking} calls; the default is 0.5 ms. */
  public void setLatency(Duration latency) {
    this.latency = latency;
  }

  /** Sets what each read of a file adds to its {@link EventLoop#runBlocking} call. */
  public void setReadLatency(Duration readLatency) {
    this.readLatency = readLatency;
  }

  /** While {@code full}, creating a file fails, and a write fails at the end of its file. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** While {@code outOfDescriptors}, opening any file fails. */
  public void setOutOfDescriptors(boolean outOfDescriptors) {
    this.outOfDescriptors = outOfDescriptors;
  }

  boolean isOutOfDescriptors() {
    return outOfDescriptors;
  }

  /** Calls {@code observer} with the bytes of each write, when a sync makes it durable. */
  public void addSyncObserver(Consumer<Bytes> observer) {
    syncObserver = syncObserver.andThen(observer);
  }

  /** Copies every file as the process sees it, including unsynced writes. */
  public DiskImage copyImage() {
    NavigableMap<String, Bytes> contents = new TreeMap<>();
    collectFiles().forEach((path, file) -> contents.put(path, new Bytes(file.copyContent())));
    return new DiskImage(contents);
  }

  /** Durably replaces all files with those of {@code image}. The host must be stopped. */
  public void restoreImage(DiskImage image) {
    wipe();
    image.files().forEach(this::restoreFile);
    directories.values().forEach(DirectoryState::sync);
  }

  private void restoreFile(String path, Bytes content) {
    getParent(path)
        .changeEntry(
            new FileState(content.array()), null, path.substring(path.lastIndexOf('/') + 1));
  }

  /** Removes all files. The host must be stopped. */
  public void wipe() {
    invalidateHandles();
    directories.clear();
  }

  /** Returns the paths of all files, sorted. */
  public List<String> listPaths() {
    return List.copyOf(collectFiles().keySet());
  }

  public long getUsedBytes() {
    return collectFiles().values().stream().mapToLong(FileState::getSize).sum();
  }

  /** Flips a random bit of the byte at {@code offset} in the file {@code path}. */
  public void corruptByte(String path, int offset) {
    getFile(path, offset).flipBit(offset, random.nextInt(Byte.SIZE));
  }

  /** Fails reads of the sector at {@code offset} of the file {@code path}, until it is written. */
  public void makeUnreadable(String path, int offset) {
    getFile(path, offset).markUnreadable(offset);
  }

  /** Durably overwrites or creates the file {@code path}. Open handles see {@code content}. */
  public void writeFile(String path, Bytes content) {
    FileState file = collectFiles().get(path);
    if (file == null) {
      restoreFile(path, content);
      getParent(path).sync();
    } else {
      file.replaceContent(content.array());
    }
  }

  /** Durably deletes the file {@code path}. Open handles stay readable. */
  public void deleteFile(String path) {
    FileState file = Objects.requireNonNull(collectFiles().get(path), path);
    getParent(path).changeEntry(file, path.substring(path.lastIndexOf('/') + 1), null);
    getParent(path).sync();
  }

  /** Applies {@code fault} to the file {@code path}, whether or not the host is running. */
  public void injectFault(FileFault fault, String path, DiskImage earlier, DiskImage otherNode) {
    Bytes content =
        fault.computeContent(path, copyImage(), earlier, otherNode, random).orElse(null);
    if (content == null) {
      deleteFile(path);
    } else if (fault != FileFault.UNREADABLE) {
      writeFile(path, content);
      // Another node's file can give this disk durable blocks that it never wrote.
      syncObserver.accept(content);
    } else if (content.size() > 0) {
      makeUnreadable(path, FileFault.drawOffset(content.array(), random));
    }
  }

  /** Returns how many handles the running process holds. */
  public int getOpenFileCount() {
    return openFileCount;
  }

  void countHandle(int handleGeneration, int difference) {
    openFileCount += handleGeneration == generation ? difference : 0;
  }

  private DirectoryState getParent(String path) {
    return getDirectory(path.substring(0, path.lastIndexOf('/')));
  }

  private FileState getFile(String path, int offset) {
    FileState file = collectFiles().get(path);
    if (file == null || offset < 0 || offset >= file.getSize()) {
      throw new IllegalArgumentException(hostName + ":" + path + " has no offset " + offset);
    }
    return file;
  }

  /** Corrupts a random file outside its zero padding, and returns its path if there was one. */
  public Optional<String> corruptRandomFile() {
    NavigableMap<String, FileState> files = collectFiles();
    List<String> paths = new ArrayList<>(files.keySet());
    Collections.shuffle(paths, random);
    for (String path : paths) {
      byte[] content = Objects.requireNonNull(files.get(path)).copyContent();
      if (content.length > 0) {
        corruptByte(path, FileFault.drawOffset(content, random));
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  Disk openRoot() {
    return new DirectoryHandle(this, generation, "");
  }

  DirectoryState getDirectory(String path) {
    return directories.computeIfAbsent(path, _ -> new DirectoryState());
  }

  void recordRead() {
    readNanos += readLatency.toNanos();
  }

  /** Returns the duration of all reads so far. */
  long getReadNanos() {
    return readNanos;
  }

  void syncFile(FileState file) {
    file.sync(syncObserver);
  }

  boolean isFull() {
    return full;
  }

  String getHostName() {
    return hostName;
  }

  void losePower() {
    invalidateHandles();
    directories.values().forEach(directory -> directory.losePower(random));
  }

  void invalidateHandles() {
    generation++;
    openFileCount = 0;
    interrupt = null;
  }

  /**
   * Lets {@code operationCount} changes succeed, then runs {@code action} and unwinds the caller.
   */
  void interruptAfter(int operationCount, Runnable action) {
    operationsBeforeInterrupt = operationCount;
    interrupt = action;
  }

  void checkHandle(int handleGeneration) {
    if (handleGeneration != generation) {
      throw new ProcessKilledError(hostName);
    }
  }

  /** Precedes every change or sync; {@code contentHash} goes into the trace. */
  void beginChange(int handleGeneration, long contentHash) {
    checkHandle(handleGeneration);
    Runnable action = interrupt;
    if (action != null && operationsBeforeInterrupt-- == 0) {
      invalidateHandles();
      action.run();
      throw new ProcessKilledError(hostName);
    }
    scheduler.trace(contentHash);
  }

  private NavigableMap<String, FileState> collectFiles() {
    NavigableMap<String, FileState> files = new TreeMap<>();
    directories.forEach(
        (path, directory) ->
            directory.getFiles().forEach((name, file) -> files.put(path + "/" + name, file)));
    return files;
  }
}
