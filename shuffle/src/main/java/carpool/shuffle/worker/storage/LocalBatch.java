package carpool.shuffle.worker.storage;

import carpool.shuffle.protocol.MappedBatch;
import carpool.shuffle.protocol.Messages;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** This node's map outputs of one {@link MappedBatch}. Immutable. */
public final class LocalBatch {
  private final List<MapOutput> outputs = new ArrayList<>();

  /** By output: the participants that have their bundle already. It may be empty. */
  private final List<BitSet> delivered;

  /** Throws if the node has lost one of the outputs. */
  public LocalBatch(MappedBatch batch, StageStore store) throws IOException {
    for (int input : batch.getInputsList()) {
      outputs.add(
          store.newestOutput(input).orElseThrow(() -> new NoSuchFileException("map " + input)));
    }
    delivered = batch.getDeliveredList().stream().map(Messages::bitmap).toList();
  }

  /** The outputs whose bundles the participant is to be sent. */
  public List<MapOutput> outputsFor(int participant) {
    if (delivered.isEmpty()) {
      return outputs;
    }
    List<MapOutput> wanted = new ArrayList<>();
    for (int i = 0; i < outputs.size(); i++) {
      if (i >= delivered.size() || !delivered.get(i).get(participant)) {
        wanted.add(outputs.get(i));
      }
    }
    return wanted;
  }
}
