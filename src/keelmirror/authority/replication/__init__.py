"""Running the consensus code: a replica's links, log and signatures."""
