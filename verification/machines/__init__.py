"""The main job on separate machines: see the manual's page on scaling."""
