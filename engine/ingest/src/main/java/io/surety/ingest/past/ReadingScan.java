package io.surety.ingest.past;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One page of a stream's readings. All the wanted slides must be closed, and the next one past the floor: only then do
 * their key ids mean the same keys from page to page.
 */
public final class ReadingScan {
    /** About how many readings are fetched from the disk at once. */
    private static final int ROWS_AT_ONCE = 1 << 14;

    private static final int TILES_SEARCHED_AT_ONCE = 16;

    private final BlockSource blocks;
    private final KeyTable keys;
    private final IntPredicate inUse;
    private final Wanted wanted;
    private final KeyPrefix prefix;
    private final PageRows rows;
    private final int[] keyPositions;
    private final boolean[] isText;
    private final Int2ObjectMap<BitSet> matchesByTile = new Int2ObjectOpenHashMap<>();

    /** {@code inUse} passes only ids that have a key, and all that have a reading in the slides that are left. */
    public ReadingScan(BlockSource blocks, IntPredicate inUse, Wanted wanted, PageRows rows) {
        this.blocks = blocks;
        this.keys = blocks.keys();
        this.inUse = inUse;
        this.wanted = wanted;
        this.rows = rows;
        StreamSchema schema = rows.batch().schema();
        this.prefix = new KeyPrefix(schema, wanted.key());
        keyPositions = new int[schema.columns().size()];
        isText = new boolean[keyPositions.length];
        for (int column = 0; column < keyPositions.length; column++) {
            keyPositions[column] = schema.keyColumns().indexOf(column);
            isText[column] = schema.columns().get(column).type().equals(ColumnType.VARCHAR);
        }
    }

    /** Fills the page, and says where the next one starts. */
    public Place fill(Place start) {
        Place place = start;
        do {
            place = place.searchedIds() == Place.ALL_IDS ? readOn(place) : searchOn(place);
        } while (place.after() < wanted.through() && !rows.isOver());
        return place;
    }

    private Place searchOn(Place place) {
        List<Integer> tiles = new ArrayList<>(place.tiles());
        int first = place.searchedIds() / Tiles.KEYS;
        int end = Math.min(first + TILES_SEARCHED_AT_ONCE, tileLimit());
        for (int tile = first; tile < end; tile++) {
            if (!matchesIn(tile).isEmpty()) {
                tiles.add(tile);
            }
        }
        if (end < tileLimit()) {
            return new Place(place.after(), 0, 0, end * Tiles.KEYS, tiles);
        }
        return new Place(tiles.isEmpty() ? wanted.through() : place.after(), 0, 0, Place.ALL_IDS, tiles);
    }

    private int tileLimit() {
        return Math.ceilDiv(keys.idLimit(), Tiles.KEYS);
    }

    private BitSet matchesIn(int tile) {
        return matchesByTile.computeIfAbsent(tile, _ -> {
            BitSet matches = new BitSet();
            int first = tile * Tiles.KEYS;
            for (int id = first; id < Math.min(keys.idLimit(), first + Tiles.KEYS); id++) {
                if (inUse.test(id) && prefix.matches(keys, id)) {
                    matches.set(id - first);
                }
            }
            return matches;
        });
    }

    /** Reads some neighbouring tiles of the next slide that has readings. */
    private Place readOn(Place place) {
        long slide = blocks.nextBlock(place.after());
        if (slide > wanted.through()) {
            return place.at(wanted.through(), 0, 0);
        }
        int from = prefix.isEmpty() ? place.part() : nextTile(place.tiles(), place.part());
        int to = prefix.isEmpty() ? from + tilesAtOnce(slide) : from + 1;
        for (Tiles tile = blocks.readTiles(slide, from, to); tile.next(); ) {
            int reached = copy(tile, tile.number() == place.part() ? place.row() : 0);
            if (reached < tile.size()) {
                return place.at(slide - 1, tile.number(), reached);
            }
        }
        boolean done = prefix.isEmpty() ? to >= tileLimit() : to > place.tiles().getLast();
        return done ? place.at(slide, 0, 0) : place.at(slide - 1, to, 0);
    }

    private static int nextTile(List<Integer> tiles, int least) {
        int index = Collections.binarySearch(tiles, least);
        return tiles.get(index < 0 ? -index - 1 : index);
    }

    private int tilesAtOnce(long slide) {
        int limit = Math.max(1, tileLimit());
        return Math.clamp((long) limit * ROWS_AT_ONCE / Math.max(1, blocks.sizeOf(slide)), 1, limit);
    }

    /** Returns the first row that the page had no room for, or the tile's size. */
    private int copy(Tiles tile, int firstRow) {
        BitSet matches = prefix.isEmpty() ? null : matchesIn(tile.number());
        int[] ids = tile.keyIds();
        long[][] values = null;
        for (int row = firstRow; row < tile.size(); row++) {
            if (matches != null && !matches.get(ids[row] % Tiles.KEYS)) {
                continue;
            }
            if (rows.isFull()) {
                return row;
            }
            values = values == null ? valuesOf(tile) : values;
            if (wanted.hasTime(values[rows.batch().schema().timeColumn()][row])) {
                copyRow(values, row, ids[row]);
            }
        }
        return tile.size();
    }

    private long[][] valuesOf(Tiles tile) {
        long[][] values = new long[keyPositions.length][0];
        for (int column = 0; column < values.length; column++) {
            if (keyPositions[column] < 0) {
                values[column] = tile.values(column);
            }
        }
        return values;
    }

    private void copyRow(long[][] values, int row, int id) {
        ReadingBatch batch = rows.batch();
        int added = batch.addRow();
        for (int column = 0; column < values.length; column++) {
            int position = keyPositions[column];
            if (isText[column]) {
                batch.strings(column)[added] = keys.stringPart(id, position);
            } else {
                batch.longs(column)[added] = position < 0 ? values[column][row] : keys.longPart(id, position);
            }
        }
        rows.noteRow();
    }
}
