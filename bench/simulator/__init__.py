"""The whole fleet on a virtual clock: the product's choice of mirrors, and models of the rest."""
