"""The benchmark of GET and SET beside other stores."""
